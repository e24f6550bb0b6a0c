//! A role and a name, as in `user/ada`.

use std::fmt;
use std::str::FromStr;

const LONGEST_NAME: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Head,
    Node,
    /// A person, or a service that runs jobs.
    User,
    /// A node's process that supervises submitted scripts. Only a node vouches for one.
    Agent,
    /// Any other process that a node has started. It may only look.
    Task,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Principal {
    pub role: Role,
    pub name: String,
}

impl Role {
    const ALL: [Self; 5] = [Self::Head, Self::Node, Self::User, Self::Agent, Self::Task];
}

impl Principal {
    /// The name of a principal or of a cluster. It needs no escape in a URI, a log or a line for the agent.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.@+".contains(it);
        if (1..=LONGEST_NAME).contains(&name.len()) && name.chars().all(is_plain) {
            return Ok(());
        }
        Err(format!("{name:?} is not a name; use 1 to {LONGEST_NAME} ASCII letters, digits or any of -_.@+"))
    }
}

impl FromStr for Principal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (role, name) = text.split_once('/').unwrap_or_default();
        let role = Role::ALL.into_iter().find(|it| it.to_string() == role);
        let role = role.ok_or_else(|| format!("{text:?} is not user/NAME, node/NAME or head/NAME"))?;
        Self::check_name(name).map(|()| Self { role, name: name.to_owned() })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.role, self.name)
    }
}
