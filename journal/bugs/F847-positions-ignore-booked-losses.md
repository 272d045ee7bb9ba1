# F847: Positions ignored booked losses

It was found by a model acting as an independent tester. After `audit resolve` had returned a missing credit to its payer, the positions, the window and the exposure still counted the payment, so the banks would settle wrong totals.

## Cause

A booking is a deposit or a withdrawal, and neither enters a position.

## Fix

From level 6, the deposit or withdrawal that books a loss has the loss's payee as its other party. It then counts like any transfer with two parties: in the window that is open at the booking, in that window's export,
in the positions, and in both banks' allowances. A returned credit thus reverses its payment, and a booked debit counts as paid by the account that covers it.

| Other option | Why not |
|---|---|
| Subtract the payment from its own window | A closed window is final, and its export would still list the payment. |
| Adjust the open window's totals without a row | The totals would differ from the export. |
| A new kind of transfer | Every client would have to learn it. The booking already is a row of the right window. |

## Cost and limits

Such a deposit has a `payer`, and such a withdrawal a `payee`, whose balance does not change. That party's bank can read it. A booking can take an exposure beyond its cap, as a retry can.
Bookings from before level 6 stay uncounted.

## Test

`BookedLossPositionTest`. Before the fix, the window kept a net of 100 for a returned payment.
