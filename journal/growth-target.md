# The growth target on separate machines

## Question

One 32-core machine runs 35 members at a quarter of the log's rate and a few hundred calls a second. The target needs about 100 cores for the members and 30 for the generators.
Does the table hold at the full rates, and if not, which resource ends first? Seven members with one member's share of the clients, and the whole log, come first. 35 follow.
