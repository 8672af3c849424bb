# Four take-backs that did not ask

Testers found each, and each ended with exit 0 and no question. The tests are the last five of `crates/activity/tests/take_back/colleagues.rs`.

| script | how it showed | cause | fix |
|---|---|---|---|
| `paper-take-back-moves-a-returned-shape-twice` | A shape was moved by 450, deleted, and restored from an earlier release. Taking the move back moved it by -450 | A return was neither a distance nor a placing | Its values are compared with those that it went with. If they lack just what was left of the change, that is done. Any other difference is asked about |
| `a-take-back-in-a-sum-differs-from-a-replay` | One term of a sum was set, and then the sum was moved. The take-back differed from a twin that never had the change | The newest write decides which term gives way | It asks if a later shift had several sources to choose from, and one of them moves a value of the change |
| `paper-take-back-overrides-later-work-unasked`, `repeat` | A repeat set a bore again that a colleague's take-back had changed | No take-back counted as setting a value | One does, once the change has been taken back, unless the value is a sum of distances |
| the same, `tie` | A gap was replaced, and a colleague removed it. Taking the replacement back tied the shapes again | Only the old tie's own ends were looked at | So is the end of the tie that took its id |

Replaying the later edits would give the sum's exact answer. It was not built: the take-back would then move a shape that the change never touched.

**Cost.** A search for the sources behind each later shift's computed values. Most take-backs after a move of a midpoint now ask, though few of them would differ from a replay.
