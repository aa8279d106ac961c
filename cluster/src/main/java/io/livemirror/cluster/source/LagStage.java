package io.livemirror.cluster.source;

import java.util.Locale;

/** The parts of a source's lag, in the order in which a change passes them. docs/system-tables.md defines each. */
public enum LagStage {
    SENDER,
    NETWORK,
    ADMISSION,
    SYNC,
    REPLAY,
    REPORT,
    PAUSE;

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
