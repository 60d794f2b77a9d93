# Where the time goes at full size

## The question for the first cluster
Where does a step's time go with 40,000 functions on 18 racks and 24 storage nodes, how far is that from the hardware's limit, and what does this release gain over 0.5.0?
Does a thread that makes a loop's socket writes shorten the step? One machine has no network delay, and fewer machines would hide the leader's load, so this takes the whole shape.
