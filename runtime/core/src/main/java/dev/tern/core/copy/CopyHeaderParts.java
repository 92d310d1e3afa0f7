package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.core.shard.Shard;

/** Those parts of a copy that its {@link CopyHeader} stores, and the pages that it refers to. */
record CopyHeaderParts(
    Shard shard,
    ConfirmedPrefix prefix,
    PushedState pushed,
    PrefixAge age,
    CopyUse use,
    Subscription subscription,
    VerdictStore numbered,
    StreamWatermarks marks,
    CopyPages.PagesOfTable accountPages,
    CopyPages.PagesOfTable markPages) {

  void loadPages(CopyHeader header, Runnable then) {
    accountPages.load(header.accountPages(), () -> markPages.load(header.markPages(), then));
  }

  boolean anyPageExpiring() {
    return accountPages.expiring() || markPages.expiring();
  }

  void restore(CopyHeader header, byte[] state) {
    pushed.restore(header, state);
    age.restore(header, state, subscription);
    use.restore(header.usedAtS());
    numbered.restore(header.accounts());
    marks.overflowsTo(markPages::find);
    marks.restore(new Input(header.streamMarks()));
    subscription.restore(header);
  }

  CopyHeader prepareSave() {
    return new CopyHeader(
        prefix.version(),
        pushed.decided(),
        pushed.position(),
        subscription.current() ? subscription.number() : 0,
        subscription.currentAtWallS(),
        use.prepareSave(),
        subscription.sequencer(),
        numbered.prepareSave(),
        marks.prepareSave(shard.clockS(), markPages),
        accountPages.stored(),
        markPages.stored(),
        age.drops());
  }
}
