# A new view by event time ended its first stream with expired

- **Found by** independent tests of the clients.
- **How it showed.** The stream of a new view ended with `expired` when its provisional start moved. In the other direction, resuming with the id of position 0 skipped deleted windows with status 200.
- **Cause.** The cursor took position 0, and no other, for one before the view's first window.
- **Fix.** A position of a view by event time moves to the oldest window exactly if retention has deleted none of the view's rows.
- **Test.** `EventTimeIT.streamOfANewViewBeginsAtItsFirstWindowFromAnyEarlierTime`.
- **Cost.** Expired windows without rows are skipped without a 410, until a row of the view has expired.
