package io.sagaledger.server.backup.continuous;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A base and the log objects that follow it without a gap. Two of them overlap if two uploaders ran at the same time.
 *
 * @param detachedLogs the listed objects after the first gap
 */
record LogChain(BaseName base, List<LogName> logs, List<LogName> detachedLogs) {
    /** Lists the chain at least up to {@code endMillis}. */
    static LogChain listChain(BackupObjects objects, BaseName base, long endMillis) throws IOException {
        List<LogName> candidates = objects.listLogs(base.timeMillis(), base.index(), endMillis).stream()
                .filter(log -> log.timeline() == base.timeline())
                .toList();
        var chain = new LogChain(base, new ArrayList<>(), new ArrayList<>());
        for (LogName log : candidates) {
            if (log.firstIndex() <= chain.getLastIndex() + 1 && log.lastIndex() > chain.getLastIndex()) {
                chain.logs.add(log);
            }
        }
        candidates.stream()
                .filter(log -> log.lastIndex() > chain.getLastIndex())
                .forEach(chain.detachedLogs::add);
        return chain;
    }

    long getLastIndex() {
        return logs.isEmpty() ? base.index() : logs.getLast().lastIndex();
    }

    /** Returns the highest cut number that the names up to {@code endMillis} prove. */
    long getCutNumber(long endMillis) {
        return logs.stream()
                .filter(log -> log.timeMillis() <= endMillis)
                .mapToLong(LogName::cutNumber)
                .reduce(base.cutNumber(), Math::max);
    }

    /** Returns the end time of the first object that has the newest cut, or 0 if no cut follows the base. */
    long findLastCutMillis() {
        long cutNumber = getCutNumber(Long.MAX_VALUE);
        return logs.stream()
                .filter(log -> log.cutNumber() == cutNumber && cutNumber > base.cutNumber())
                .mapToLong(LogName::timeMillis)
                .findFirst()
                .orElse(0);
    }
}
