//! Exhaustive checks of three protocol rules at small size, with stateright. Each model has mutants that leave
//! out one part of its rule; the tests require a counterexample for every one of them.

pub mod rejoin;
pub mod retiring;
pub mod sealing;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Visits every state of a model. Panics with a trace if a property fails or a wanted state is never reached.
pub fn prove<M>(model: M)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
    checker.assert_properties();
}

/// Returns the name of a property that a model breaks, and prints the shortest trace found.
pub fn refute<M>(model: M) -> Option<&'static str>
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let properties = checker.model().properties();
    let mut invariants = properties.iter().filter(|property| property.expectation == Expectation::Always);
    let (name, path) =
        invariants.find_map(|property| Some((property.name, checker.discovery(property.name)?)))?;
    println!("{:?} breaks \"{name}\" after {} states:", checker.model(), checker.unique_state_count());
    path.into_actions().iter().for_each(|action| println!("  {action:?}"));
    Some(name)
}
