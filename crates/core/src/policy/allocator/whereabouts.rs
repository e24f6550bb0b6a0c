//! Which site each driver is in.
//!
//! A driver may name its site. Otherwise it is taken to be in that of the node whose address has most leading bits in common
//! with its own, since a site's machines share a subnet. A wrong guess costs the job only longer round trips.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use crate::{Map, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct Whereabouts {
    addresses: Map<NodeId, u128>,
    /// The members that have named their sites.
    sites: BTreeMap<(u128, NodeId), Arc<str>>,
}

impl Whereabouts {
    pub fn add(&mut self, node: NodeId, machine: IpAddr, site: &Arc<str>) {
        let address = match machine {
            IpAddr::V4(it) => it.to_ipv6_mapped().to_bits(),
            IpAddr::V6(it) => it.to_bits(),
        };
        self.remove(node);
        self.addresses.insert(node, address);
        self.sites.extend((!site.is_empty()).then(|| ((address, node), site.clone())));
    }

    pub fn remove(&mut self, node: NodeId) {
        self.addresses.remove(&node).inspect(|&address| _ = self.sites.remove(&(address, node)));
    }

    /// It is empty if no member has named a site.
    pub fn site_of(&self, node: NodeId) -> Arc<str> {
        let Some(&address) = self.addresses.get(&node) else { return Arc::default() };
        let nearest =
            [self.sites.range((address, node)..).next(), self.sites.range(..(address, node)).next_back()];
        let nearest = nearest.into_iter().flatten().min_by_key(|((other, _), _)| other ^ address);
        nearest.map(|(_, site)| site.clone()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_driver_is_in_the_site_that_it_names_or_else_in_that_of_its_subnet() {
        let mut whereabouts = Whereabouts::default();
        let members = [
            ([10, 1, 0, 1], "east"),
            ([10, 2, 0, 1], "west"),
            ([10, 1, 255, 255], ""),
            ([10, 1, 0, 1], "west"),
        ];
        for (node, (machine, site)) in (0..).zip(members) {
            whereabouts.add(NodeId(node), machine.into(), &site.into());
        }
        assert_eq!(&*whereabouts.site_of(NodeId(3)), "west");
        whereabouts.remove(NodeId(3));
        assert_eq!(&*whereabouts.site_of(NodeId(2)), "east");
    }
}
