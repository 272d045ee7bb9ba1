package io.sagaledger.server.timing;

import java.util.Locale;

/** What a thread spends its time on. The times of all states add up to the elapsed time. */
public enum ThreadState {
    COMPUTING,
    /** In the kernel, on a thread that reads and writes sockets. Wakeups are included. */
    SENDING,
    /** In the kernel, on a thread that reads, writes and syncs files. */
    SYNCING,
    /** Within a task of such a thread, but not runnable. */
    WAITING_FOR_DISK,
    WAITING_FOR_CORE,
    IDLE;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
