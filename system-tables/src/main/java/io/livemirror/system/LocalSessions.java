package io.livemirror.system;

import java.util.List;

/** The sessions of this node, as other nodes can see and signal them. Thread-safe. */
public interface LocalSessions {
    int getSessionCount();

    List<SessionStatus> listSessions();

    SessionSignal.Result applySignal(SessionSignal signal);
}
