package io.sagaledger.ledger.table;

import static io.sagaledger.ledger.table.Snapshots.serializeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BlobTableTest {
    @Property(tries = 200)
    void restoresContentAndAllocationOrder(@ForAll byte[] removed, @ForAll byte[] kept, @ForAll byte[] added) {
        BlobTable original = new BlobTable();
        int removedHandle = original.add(removed);
        int keptHandle = original.add(kept);
        original.remove(removedHandle);
        BlobTable restored = new BlobTable();
        restored.restore(serializeSnapshot(original.takeSnapshot()));

        int addedHandle = restored.add(added);
        assertThat(addedHandle).isEqualTo(original.add(added));
        assertThat(restored.get(addedHandle)).isEqualTo(added);
        assertThat(restored.get(keptHandle)).isEqualTo(kept);
    }
}
