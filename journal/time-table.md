# Where the time goes at full size

## Questions

One machine cannot hold seven members with 20 GB each beside their generators, nor the 130 cores of 40,000 services. On separate machines:

1. How far is each phase of the main job from the limit of those machines, and what do the members wait for?
2. Do seven members carry one member's share of 40,000 services and the whole log? Only if that leaves the trees in doubt: do 35?
