# Bulk loads

## Even waits

[15.4](bugs/15.4-bulk-load-waits-on-one-member.md) has the cause. In the model of `internal/api/admission`, seven members apply 50,000 puts a second,
and each host sends transactions of 128 KiB to the members in turn. The figures are means of ten seeds of 60 s, before / after.

| Hosts × calls in flight | Puts a second | Highest median of a member ÷ lowest | Worst member's p99, s | Light writer's p99, ms |
|---|---|---|---|---|
| 1 × 64, light writers on all members | 13,700 / 13,900 | 26.6 / 1.2 | 3.6 / 1.4 | 90 / 91 |
| 8 × 16, the same | 15,300 / 15,000 | 44.9 / 1.1 | 4.8 / 2.4 | 91 / 91 |
| 8 × 64, the same | 14,000 / 15,100 | 2.0 / 1.1 | 9.3 / 7.3 | 92 / 94 |
| 8 × 16, a light writer on one member | 18,000 / 18,000 | 58.1 / 14.2 | 6.1 / 2.4 | 93 / 94 |
| 8 × 16, none, one host on two members only | 40,500 / 41,200 | 19.0 / 1.4 | 2.2 / 1.0 | |

In the fourth row one member has no queue, which harms nobody.

| Not kept | Result |
|---|---|
| Ordering the queue by a call's whole cost, so that calls that pay in installments do not finish together | 13,600 against 15,000 puts a second in the second row. One seed had suggested a gain of half |
| No growth of the guaranteed rate while a member's clients wait at a peer | 13.8 against 14.2 in the fourth row, and no change elsewhere |
