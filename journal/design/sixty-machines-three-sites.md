# The main job on 60 machines in three sites, beyond memory

## The question

[The run of 0.5.0](sixty-machines.md) had one site, and its small cells fitted the memory. Since then the memory layer, the pacing of jobs, the health of nodes and the return of a rack have been rewritten.
One machine cannot show what that does at full size: 60 idle nodes take a third of its cores.

Do 60 machines of 8 cores in three sites take 500,000 writes/s beyond memory, also with one site down? Do under 0.01% of the requests fail through two deaths, a build with crashes, a repair of drift,
and a site's loss and return? Where does the time go?

The smallest cluster for that is the target's 60 servers and 30 clients, for about 33 minutes. Nine small machines first check the scripts.
