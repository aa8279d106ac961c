package io.livemirror.core.thread;

/**
 * The account to which a {@link FairQueue} charges work. A resource is divided among the classes by {@code classWeight}, which also
 * identifies a class, within each among the resource groups by {@code groupWeight}, and within each equally among the roles.
 */
public record ResourceShare(int classWeight, int groupId, int groupWeight, int roleId) {
    public static final int DEFAULT_GROUP_WEIGHT = 100;

    /** The account of work that belongs to no role. */
    public static final ResourceShare SYSTEM = new ResourceShare(1, -1, DEFAULT_GROUP_WEIGHT, -1);

    public ResourceShare withClassWeight(int weight) {
        return new ResourceShare(weight, groupId, groupWeight, roleId);
    }
}
