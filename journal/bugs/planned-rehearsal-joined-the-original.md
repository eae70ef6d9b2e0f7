# A planned rehearsal joined the original

**Problem.** A tester rehearsed by the manual, on other addresses, while a spare held a seat in the original. The plan gave that spare the seat in the copy too, at its real address.
The copy's nodes dialled it, and the original took up the plan's file and stopped archiving. With no spare in a seat, or with no plan, nothing happened.

**Cause.** `Plan::make` took every holder that the archive recorded. A spare that joined with a token is in no file, so the record carries its address.

**Fix.** A plan takes a holder only if its cluster shares a node with the plan's file, or the file lists the holder at that same address. See [the decision](../copies-are-told-by-their-machines.md).

Taking only the holders that the file lists would have been shorter. But a real restore would then give a joined spare's seat back to a dead machine.
