package io.livemirror.protocol.transport;

/**
 * The feature levels at which a release can run. A release that adds a message, a plan node or a stored format raises its
 * highest level, and uses the addition only once the cluster's level has reached that.
 */
public record FeatureRange(int lowestLevel, int highestLevel) {
    public static final FeatureRange SUPPORTED = new FeatureRange(4, 5);

    public boolean containsLevel(int level) {
        return lowestLevel <= level && level <= highestLevel;
    }

    boolean overlapsRange(FeatureRange other) {
        return lowestLevel <= other.highestLevel && other.lowestLevel <= highestLevel;
    }
}
