//! The kinds of shape and the piping systems that a ship is drawn with, and what they are called.

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Kind {
    Frame,
    Pipe,
    Box,
    Tank,
    Exchanger,
    Pump,
    Ellipse,
    Tee,
    Flange,
    Valve,
    Text,
}

impl Kind {
    pub const COUNT: usize = 11;

    pub fn name(self) -> &'static str {
        ["frame", "pipe", "box", "tank", "exchanger", "pump", "ellipse", "tee", "flange", "valve", "text"]
            [self as usize]
    }

    /// What its ids start with.
    pub fn prefix(self) -> &'static str {
        ["FR", "P", "B", "TK", "HX", "PU", "E", "T", "F", "V", "L"][self as usize]
    }

    /// Shapes are listed layer by layer, so that fittings are drawn over their pipes and text over all.
    pub fn layer(self) -> u8 {
        match self {
            Kind::Frame => 0,
            Kind::Pipe => 1,
            Kind::Text => 3,
            _ => 2,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum System {
    FireMain,
    SeaWater,
    Ballast,
    Bilge,
    FreshWater,
    Fuel,
    /// Not piping: the outline, frames and titles.
    Hull,
}

impl System {
    pub const PIPING: [System; 6] = [
        System::FireMain,
        System::SeaWater,
        System::Ballast,
        System::Bilge,
        System::FreshWater,
        System::Fuel,
    ];

    pub fn name(self) -> &'static str {
        ["fire main", "sea water", "ballast", "bilge", "fresh water", "fuel", "hull"][self as usize]
    }

    /// What its part numbers start with.
    pub fn code(self) -> &'static str {
        ["FM", "SW", "BA", "BG", "FW", "FO", "HU"][self as usize]
    }

    pub fn tanks(self) -> &'static [&'static str] {
        match self {
            System::FireMain => &["Foam tank", "Sprinkler tank"],
            System::SeaWater => &["Sea chest", "Brine tank"],
            System::Ballast => &["Trim tank", "Heeling tank"],
            System::Bilge => &["Sludge tank", "Holding tank"],
            System::FreshWater => &["Hydrophore", "Calorifier", "Header tank"],
            System::Fuel => &["Day tank", "Settling tank", "Overflow tank"],
            System::Hull => &["Void"],
        }
    }

    pub fn machines(self) -> &'static [&'static str] {
        match self {
            System::FireMain => &["Monitor", "Drencher"],
            System::SeaWater => &["Chiller", "Condenser"],
            System::Ballast => &["UV reactor", "Eductor"],
            System::Bilge => &["Separator", "Ejector"],
            System::FreshWater => &["Steriliser", "Softener"],
            System::Fuel => &["Purifier", "Generator", "Boiler"],
            System::Hull => &["Winch"],
        }
    }

    pub fn wing_tank(self) -> &'static str {
        match self {
            System::Fuel => "Fuel bunker",
            System::FreshWater => "Fresh water tank",
            System::Bilge => "Bilge holding tank",
            System::FireMain => "Drencher tank",
            _ => "Ballast wing tank",
        }
    }
}

/// The name of a compartment, counted from the stern.
pub(crate) fn compartment(index: usize) -> &'static str {
    let others =
        ["Pump room", "Auxiliary room", "Purifier room", "Tank room", "Chiller room", "Service space"];
    index.checked_sub(1).map_or("Engine room", |index| others[index % others.len()])
}
