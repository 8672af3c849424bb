# What the fixes since 0.4.0 cost the main job

`bench/main_job.py --seconds 8 --seed 8411 --timeout 100 ordinary`, by turns, on an idle machine with 32 EPYC cores. Every run ended right.
`5f230146` lacks the later fixes of large imports, late freezes and notices.

| | `c61b180f` | `5f230146` |
|---|--:|--:|
| `visible_ms`, p99 | 52.5, 51.4, 51.6 | 53.6, 51.5, 52.9 |
| `saved_ms`, p99 | 8.6, 8.5, 8.7 | 9.9, 8.4, 9.0 |
| a server's processor time, ms a second | 688, 707, 735 | 768, 718, 753 |
| the largest server's MB | 541, 566, 591 | 558, 595, 591 |
| the whole run, s | 42.4, 39.4, 40.1 | 40.7, 39.3, 40.3 |

The ranges overlap. The newer build's two slower runs also waited longest for the host's processors.
