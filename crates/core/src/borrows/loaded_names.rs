//! The names of silent drivers' results from which handles have been made, on this node or on one that told it so.
//!
//! A verdict drops all that was sent to the driver, and this node may have passed the handle on and ended its loan by the
//! time that the driver is back. So the names are kept apart from the loans. If the driver never heard of one whose result
//! was freed, it would take the handle for a loan that its verdict had broken, and readers would be told that it is dead.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::timing::DORMANCY;
use crate::{Message, NodeId, ProcessId, ResultId, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct LoadedNames(BTreeMap<NodeId, OfDriver>);

#[derive(Clone, Debug)]
struct OfDriver {
    until: Time,
    names: BTreeSet<ResultId>,
}

impl LoadedNames {
    /// Tells the owner now, and again if it comes back from a verdict. Only a driver can.
    pub fn report(&mut self, name: ResultId, cx: &mut Context) {
        cx.send(name.owner.node, Message::Unconfirmed(name));
        if name.owner.process == ProcessId::DRIVER {
            let fresh = || OfDriver { until: cx.now + DORMANCY, names: BTreeSet::new() };
            self.0.entry(name.owner.node).or_insert_with(fresh).names.insert(name);
        }
    }

    pub fn report_again(&mut self, driver: NodeId, cx: &mut Context) {
        for name in self.0.remove(&driver).into_iter().flat_map(|it| it.names) {
            cx.send(driver, Message::Unconfirmed(name));
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, it| it.until > now);
    }
}
