# H126: two balancers reverted each other's placements

Found by an independent test of the core. Script: `tools/repro/operator/two_balancers_never_settle.py`.

With only the link between nodes 1 and 4 cut, each declared the other lost, and they wrote two catalog versions a second. Answers stayed right.

**Cause.** A node took over whenever it heard no lower balancer itself.

**Fix.** At feature level 2, a report names the balancers that its node hears. A balancer plans nothing while another one precedes it: first by
reaching a majority, then by the lower id. Having nodes answer only their lowest balancer was rejected, because the other would then count them as lost.

**Test.** `BalancerTakeoverTest.nodeThatIsCutFromTheBalancerPlansNothing`. **Cost.** Two balancers that both lack a majority move nothing.

**Second cause.** The script failed again on 405108bb, with 40 versions in 20 s, and SAVE81's fix was suspected wrongly. The balancer removed the silent node from the catalog,
and that node registered again within the same round. Its count of silent rounds survived, so each round removed it again.

**Second fix.** A node that the others' reports name as a balancer is not removed, and a removal resets the count. **Test.** `NodeRemovalTest.nodeThatRegistersAgainIsNotRemovedInEachRound`.
