//! A server whose site cannot save keeps its copies.

use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, set};

#[test]
fn edits_are_saved_in_order_through_lost_consignments_a_dead_proxy_and_the_return_of_the_site() {
    for dead in 3..9 {
        let mut cluster = Cluster::new(3, 3);
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 0));
        [1, 2].into_iter().for_each(|server| cluster.crash(server));
        cluster.save(copy, set("A.x", 1));
        cluster.run(5 * SECOND);
        assert!(!cluster.server(0).is_serving());

        cluster.crash(dead);
        cluster.is_lost = |message| is_a("Entrust", message);
        cluster.edit(copy, create("B", 0));
        cluster.run(SECOND / 10);
        cluster.is_lost = |_| false;
        cluster.save(copy, set("B.x", 2));

        cluster.is_lost = |message| is_a("Entrust", message);
        cluster.edit(copy, set("A.x", 3));
        cluster.run(SECOND);
        assert_eq!(cluster.copies[copy].unsaved.len(), 1);
        [1, 2, dead].into_iter().for_each(|server| cluster.start(server));
        cluster.save(copy, create("C", 4));
        let other = cluster.open(if dead == 3 { 4 } else { 3 });
        cluster.assert_agreed(&[copy, other]);
        assert_eq!(["A.x", "B.x", "C.x"].map(|it| cluster.copies[other].get(it)), [3, 2, 4].map(Some));
    }
}
