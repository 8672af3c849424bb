//! What the editor and exchanged files must agree on: how a shape is drawn, and how a typed value is read.
//!
//! It only reads a layout, and knows nothing of views, gestures or file formats.

pub mod figure;
pub mod geometry;
pub mod length;
pub mod look;
pub mod pose;
pub mod print;
pub mod typed;
