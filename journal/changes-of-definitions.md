# Changes of definitions

Testers found twelve ways in which a plain script lost state, skipped windows or left a view with another meaning than its text. They had three causes.

| Cause | Now |
|---|---|
| The planner guessed from a table's columns whether a view needed compiling | `ViewUpdater` compiles every view that reaches a changed object, and compares the plans |
| Four places compared aggregates by the equality of plans, each with its own exceptions | `PlanComparison` compares what plans compute. `StateContinuity` applies it to a whole view, for both kinds of time |
| By event time, each member of a derived view switched on its own | `EventTimeSwitch` gives all one time |

## Where the decision is made

The planner could have sent "keep" or "restart" with the script. It does not know which version is running, though: that depends on the input up to the commit, and on earlier scripts that are still scheduled.
So the sequencer decides, with the comparison that the planner uses too, and the response reads the outcome from the state. The comparison is therefore part of feature level 2, and `Level1Switch` keeps the old rules for replay.

Inlining the columns of inner views into their readers' expressions would grow exponentially, on the sequencer's loop. The comparison numbers each distinct part instead.

## Derived views by event time

| Option | Result |
|---|---|
| Refuse a replaced function | The manual promises that it works |
| Switch at the safe time | Simple, but each replacement waits a minute |
| A provisional start for all members | Chosen. It takes effect within seconds. Every scan gets a new collector, so that each table's watermark waits for the check |

That also removed the refusal of other changes of inner aggregations. Only the members and their windows must stay.

A second script moved a start that was still provisional by a minute. The response now waits for the check, usually under a second, so that only concurrent scripts can do that.

## A deduplication with `*`

An added column adds two aggregates to its state, whose encoding is positional.

| Option | Result |
|---|---|
| Restart it, and say so | `ALTER TABLE ADD` would publish every key again |
| Convert old segments when they are read | Each segment needs its layout, in replicas, compactions and copies. An old key must also not take the column from a later duplicate. Not built |
| Write its columns into its text | Chosen. Text and plan agree, and no state is lost. The view lacks the column until it is replaced |

## Plans of earlier releases

Compiling all views again at an upgrade would restart the state of those that a fix of the planner changes, without a script. `PlanReconciliation` takes a new plan only if the state continues, and otherwise logs the view.
At first, such a view got the new plan as soon as a script stated it. A tester then applied an unchanged SQL file after the upgrade, and six of nine views lost their totals. `PlanLevels` now compiles such a view, and its readers, at level 1 while that keeps the state. The price is that its wrong results last until its aggregate changes.

I expected many harmless differences between the plans of 0.6.0 and today's. Among 59 views there was none.

## The check

`ScriptSequenceTest` runs 25 random scripts per seed on three simulated nodes, half of the seeds with faults. Its model knows only what each query means, and derives from that each window's rows and start, and which restarts the sequencer must report.
