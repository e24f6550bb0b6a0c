//! Where the cluster is, as a user writes it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::str::FromStr;
use std::{fmt, io};

/// One head's `host:port`, or several. Names are looked up at each dial, since a head may move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heads(Vec<String>);

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address; write HOST:PORT, as in 10.0.0.1:7411, or several with commas between")]
pub struct AddressError(String);

impl Heads {
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// This machine's address on the interface that reaches the cluster. Nothing is sent.
    pub(crate) fn facing_host(&self) -> io::Result<IpAddr> {
        self.iter().map(host_facing).reduce(Result::or).expect("there is at least one head")
    }
}

/// Whether no firewall between machines can stand in the way to this host.
pub fn is_this_machine(host: IpAddr) -> bool {
    // With `ip_nonlocal_bind` any address can be bound. But IPv4 routes nothing from another machine's, and IPv6 calls
    // an address of its own from that very one.
    let from = if host.is_ipv4() { host } else { Ipv6Addr::UNSPECIFIED.into() };
    host.is_loopback() || source(from, (host, 1).into()).is_ok_and(|it| host.is_unspecified() || it == host)
}

fn host_facing(head: &str) -> io::Result<IpAddr> {
    // `localhost` often names IPv6 first, where a head's default is IPv4.
    let head = head.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound)?;
    let any: IpAddr =
        if head.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    source(any, head)
}

fn source(from: IpAddr, to: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((from, 0))?;
    socket.connect(to)?;
    Ok(socket.local_addr()?.ip())
}

impl FromStr for Heads {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let parse = |head: &str| match head.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
                Ok(head.to_owned())
            }
            _ => Err(AddressError(head.to_owned())),
        };
        text.split(',').map(str::trim).map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl From<SocketAddr> for Heads {
    fn from(address: SocketAddr) -> Self {
        Self(vec![address.to_string()])
    }
}

impl fmt::Display for Heads {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_head_needs_a_host_and_a_port() {
        assert_eq!("a:1, [::1]:2".parse::<Heads>().unwrap().to_string(), "a:1,[::1]:2");
        for bad in ["", "a", "a:", ":1", "a:70000", "a:1,", "ray://a:1"] {
            assert!(bad.parse::<Heads>().is_err(), "{bad:?}");
        }
    }

    #[test]
    fn a_cluster_on_loopback_is_faced_by_loopback() {
        assert!("127.0.0.1:7411".parse::<Heads>().unwrap().facing_host().unwrap().is_loopback());
    }
}
