# The fifth run at 40 TB

## The questions, written before the run

Since [the fourth](the-fourth-run-at-40-tb.md), [reruns are shared out](redoing-a-wide-stage.md), large outputs are no longer copied, [connections outlast a round of 600 sources](what-width-costs.md), and tasks have less to do.
Many fixes to the commit and the store have not run at scale either.

1. How long does Full take now, with a loss every two minutes, beside the probe of its cores?
2. What does a silent wave of a fifth cost in the window, over the first time of the work that it takes?
3. Where does a worker's core go among 600 peers? The fourth run did not profile that.

One machine has neither 600 links nor cold disks. Half has the depth, but at 300 workers a home comes round to its sources about in time, so it would not show what width costs. So this takes Full's 922 machines, for two trials.
