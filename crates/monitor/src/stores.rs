//! Whether all holders would write to one archive.

use std::collections::BTreeMap;

use cluster::{Config, NodeId};
use serde::{Deserialize, Serialize};

use crate::Answer;
use crate::findings::Kind;

/// What one holder sees of its store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreView {
    /// That of the cluster file by which it looked.
    pub revision: u32,
    /// A digest of the store's address. Absent without `[backup]`.
    pub address: Option<String>,
    /// The identity objects in the cluster's folder, if the store is a folder.
    pub identity: Vec<String>,
    /// Why it would upload nothing to that folder.
    pub problem: Option<String>,
    /// The cluster had an archive until it was restored without one.
    pub is_dropped: bool,
}

pub(crate) fn check(config: &Config, answers: &[Answer]) -> Vec<(Kind, NodeId, String)> {
    let view = |node: NodeId| Some((node, answers[node].as_ref().ok()?.store.as_ref()?));
    compare(Vec::from_iter(config.node_ids().filter_map(view)))
}

fn compare(mut views: Vec<(NodeId, &StoreView)>) -> Vec<(Kind, NodeId, String)> {
    // Nodes take up a file one by one, and one that stays behind has a finding of its own.
    let latest = views.iter().map(|it| it.1.revision).max();
    views.retain(|it| Some(it.1.revision) == latest);
    let address = commonest(views.iter().map(|it| &it.1.address));
    let at_address = views.iter().filter(|it| Some(&it.1.address) == address);
    let identity = commonest(at_address.flat_map(|it| &it.1.identity));
    let fault = |view: &StoreView| {
        let detail = match &view.problem {
            _ if view.is_dropped => return Some((Kind::BackupOff, "has no [backup]".into())),
            Some(problem) => problem,
            None if Some(&view.address) != address => "has another [backup] than the other nodes",
            None if identity.is_some_and(|it| !view.identity.contains(it)) => {
                "has another folder at that path than the other nodes"
            }
            None => return None,
        };
        Some((Kind::BackupUnshared, detail.to_owned()))
    };
    let case = |&(node, view)| fault(view).map(|(kind, detail)| (kind, node, detail));
    views.iter().filter_map(case).collect()
}

fn commonest<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    values.for_each(|it| *counts.entry(it).or_default() += 1);
    counts.into_iter().max_by_key(|it| it.1).map(|it| it.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_another_store_or_folder_is_named() {
        let view = |address: &str, identity: &[&str]| StoreView {
            address: Some(address.into()),
            identity: identity.iter().map(|&it| it.into()).collect(),
            ..StoreView::default()
        };
        let is_named = |last: StoreView| {
            let usual = view("share", &["a"]);
            let views = [&usual, &usual, &last].into_iter().enumerate();
            let cases = compare(views.map(|(node, it)| (NodeId(node), it)).collect());
            assert!(cases.iter().all(|it| it.1 == NodeId(2)));
            !cases.is_empty()
        };
        assert!(!is_named(view("share", &["a", "b"])));
        assert!(is_named(view("share", &["b"])));
        assert!(is_named(view("other", &["a"])));
        assert!(is_named(StoreView::default()));
    }
}
