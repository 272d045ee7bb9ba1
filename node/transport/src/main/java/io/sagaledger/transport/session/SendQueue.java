package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The fragments that wait for a packet. Lost ones go first, and the lanes then share the link equally. */
final class SendQueue {
    private static final int MIN_FRAGMENT_BYTES = 32;

    private static final class LaneQueue {
        final ArrayDeque<Fragment> fragments = new ArrayDeque<>();
        long nextFrameNumber;
        /** The bytes that the lane has sent, not counting what it could have sent while it was idle. */
        long virtualTime;
    }

    private final List<LaneQueue> lanes =
            Stream.generate(LaneQueue::new).limit(SessionLimits.LANE_COUNT).toList();
    private final ArrayDeque<Fragment> lostFragments = new ArrayDeque<>();
    private long virtualTime;
    private int fragmentCount;
    private long queuedBytes;

    void addFrame(int laneCode, int worker, boolean compressed, byte[] payload) {
        LaneQueue lane = lanes.get(laneCode);
        lane.virtualTime = Math.max(lane.virtualTime, virtualTime);
        lane.fragments.add(
                new Fragment(laneCode, lane.nextFrameNumber++, worker, compressed, payload, 0, payload.length));
        fragmentCount++;
        queuedBytes += payload.length;
    }

    void addLostFragment(Fragment fragment) {
        lostFragments.add(fragment);
        fragmentCount++;
        queuedBytes += fragment.length();
    }

    boolean isEmpty() {
        return fragmentCount == 0;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Moves fragments into {@code packet} until it has {@code maxBytes}, and returns them. */
    List<Fragment> fillPacket(ByteWriter packet, int maxBytes) {
        List<Fragment> written = new ArrayList<>(2);
        int freeBytes = maxBytes - packet.size() - Fragment.MAX_HEADER_BYTES;
        while (!isEmpty() && freeBytes >= MIN_FRAGMENT_BYTES) {
            Fragment fragment = lostFragments.isEmpty() ? takeNewFragment(freeBytes) : take(lostFragments, freeBytes);
            fragment.writeTo(packet);
            written.add(fragment);
            freeBytes = maxBytes - packet.size() - Fragment.MAX_HEADER_BYTES;
        }
        return written;
    }

    private Fragment takeNewFragment(int maxBytes) {
        LaneQueue next = lanes.getFirst();
        for (LaneQueue lane : lanes) {
            if (next.fragments.isEmpty() || (!lane.fragments.isEmpty() && lane.virtualTime < next.virtualTime)) {
                next = lane;
            }
        }
        Fragment fragment = take(next.fragments, maxBytes);
        virtualTime = next.virtualTime;
        next.virtualTime += fragment.length();
        return fragment;
    }

    private Fragment take(ArrayDeque<Fragment> fragments, int maxBytes) {
        Fragment fragment = fragments.removeFirst();
        if (fragment.length() > maxBytes) {
            fragments.addFirst(fragment.getTail(maxBytes));
            fragment = fragment.getHead(maxBytes);
        } else {
            fragmentCount--;
        }
        queuedBytes -= fragment.length();
        return fragment;
    }
}
