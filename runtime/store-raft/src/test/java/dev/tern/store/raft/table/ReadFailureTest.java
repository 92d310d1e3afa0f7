package dev.tern.store.raft.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.CorruptData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Which failures to read have a replica given up as damaged. */
final class ReadFailureTest {
  @ParameterizedTest
  @CsvSource({"Input/output error,true", "Permission denied,false", "Too many open files,false"})
  void onlyAFaultOfTheDiskIsDamage(String error, boolean damage) {
    String message = "While open a file for random read: 000012.sst: " + error;
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, message);

    Exception failure = RocksDatabase.readFailure(new RocksDBException(message, status));

    assertThat(failure instanceof CorruptData).isEqualTo(damage);
  }
}
